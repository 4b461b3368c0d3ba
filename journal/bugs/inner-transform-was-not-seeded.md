# A transform inside another was not seeded, so the run could not be replayed

**How it showed.** With a MONAI `Compose` inside `Lambdad`, the check passed and `replay` then failed.

**Cause.** Only the outer transform was seeded. The inner one kept a generator from the system's entropy, which was
copied unchanged for each batch, so two trials in one process agreed.

**Fix.** Every generator and every random transform in the batch's copy is seeded. One that a function hides cannot be
copied, so the check watches all of NumPy's generators in the process, and refuses a transform that draws from one.
Generators that were in the same state get the same seed. Seeding each by itself had parted two transforms that a user
had seeded alike, so a mask was flipped without its scan. The outer `Compose` still parted its own transforms in that
way when it was seeded, so now only its generators are.

**Test.** `tests/tasks/test_augmentation.py`: `test_a_transform_inside_another_is_seeded_too`,
`test_transforms_that_were_seeded_alike_still_draw_alike`, `test_so_do_the_transforms_of_the_outer_compose` and
`test_a_generator_that_cannot_be_seeded_is_refused_however_seldom_it_matters`.

**Cost.** Each batch seeds a few more generators.
