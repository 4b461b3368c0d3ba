# A job never got past two that waited for an absent site

**Symptom.** In the simulator's seed 508000027, a job whose only site was present never ended. Two other jobs lacked the same absent site, and took turns.

**Cause.** One of those two had memory only for itself. Each time that it was opened again, the third job was opened beside it before its process could say so.
The third job then gave way at once, and so went to the end of the line, behind the other waiting job, with which it shared a site.

**Mend.** A job that gives way for absent sites, and whose process allows no second job, is marked to run alone. The line is then kept.

**What is left.** The same may happen among more jobs if one has room for exactly two. No seed has shown that.
