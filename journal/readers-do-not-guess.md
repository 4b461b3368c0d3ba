# Readers do not guess

**The problem.** Independent tests found twenty ways in which 0.3.0 misread an ordinary file in silence. Most had one form: a
list of words, headings or tags decided, and whatever was on no list got a default. That default was a negative label, a new
patient or a clip. All that follows belongs to version 3 of the arithmetic, and replaces what
[reading tables](reading-tables.md) says of unknown names.

## A name that the job lacks

| Option | Verdict |
|---|---|
| A longer list of words for "not read" | It fails in the next language. |
| Take a name for a finding if it also stands beside another name | NIH's table would need no line. But `Mass\|Report pending` would make every pending study healthy, and one study's label would decide those of others, which a protected job cannot bear. |
| The hospital lists the names | Chosen. The error gives the line, and a word that appears later is refused again. |

Only a cell in which no name is known is refused, because a cell that names a finding has been read.

## A column that denies a finding

Nothing in the cells tells `affirmed` and `negated` from `F` and `M`. So any column of few values is suspected, and the table
may clear it: the column also varies among the rows that say `No Finding`, or it is the same in all rows of ten or more
files, or it only repeats the name. Our first draft suspected the column `held_out` in an external test, which reads no sides.

## Failing without telling

The node of a protected job cannot refuse a label, as the operator sees the failure. It could guess, or take the label as
unknown. Unknown is the only choice that teaches nothing false. Each finding is treated by itself, or one bad label would show
through the others. `approve` does not run the job's code, so it cannot check a task's range: only `preflight` can.

## Earlier models

A model of 0.3.0 must get its scans turned and shaded as it learned them, even where today's rule differs. But no model has
learned from noise. So a scan that is only scored (`is_new`) has the old conventions and the new mends.

## A stretch that hides the picture

A tracer's scan is rightly dark but for a few spots, which fade into their surroundings. A marker does not fade. So a volume
or a slice is refused if at most 0.1% of its pixels lie beyond an empty gap of three quarters of the shades. Any other flat
picture may be an X-ray, whose marker may fill 5%. If the rest of such a picture spans under a tenth of the shades, a gap of
0.4 is enough, and so is a pile of pixels at the very end, as smooth lettering makes.

Our first rule for flat pictures looked only at the span of the middle 99%. It refused a PET in PNG, and missed an uneven
marker of 0.6%. All these limits were chosen by reasoning and on made-up pictures, and not measured on real scans.
