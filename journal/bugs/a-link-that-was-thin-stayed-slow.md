# A link that was thin for a minute stayed slow for good

**Who found it.** An independent test of a step's path.

**How it showed.** Four hospitals' uplinks carried about 1 Mbit/s for a minute. After the links had recovered, the hospitals saved next to nothing until they were restarted.

**Cause.** A path's speed changes only when a round of looks ends, and a look counted only between two others in which bytes had arrived. Below about 1.75 Mbit/s, pieces leave further apart than the
looks are. On the recovered link each piece arrived within one look, so no round ended again. Rests from the thin time were also kept, and could pull a recovered speed down.

**Fix.** A look that falls between two pieces counts with the next look. Rests are forgotten once the speed has risen well above them.

**Test.** `test_a_path_that_was_very_thin_is_used_again_once_it_has_recovered`, whose model of a path now sends whole pieces.
