# A column that was divided twice lost its first subgroups

**Symptom.** `evaluate --by age:40 --by age:65` reported only the second division, without a word. No release had this.

**Cause.** Subgroups are kept by their column's name.

**Fix.** The command refuses a column that is named twice.
