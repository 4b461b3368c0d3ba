# Paths that waver or lose packets

**The question for separate machines** was why a hospital makes 7 steps a second on a path where plain TCP carries 15 to 19. The emulated link
of one machine has a steady speed, and does not show this.

A second question was how long the whole main job takes on such paths, with and without failing machines. One machine has neither the cores nor the links for that.
