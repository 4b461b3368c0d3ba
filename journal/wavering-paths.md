# Paths that waver or lose packets

**The question for separate machines** was why a hospital makes 7 steps a second on a path where plain TCP carries 15 to 19. The emulated link
of one machine has a steady speed, and does not show this.
