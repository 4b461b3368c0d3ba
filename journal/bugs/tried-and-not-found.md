# Suspicions that were tried, and are no bugs

Each of these came from reading the code. Those that turned out to be real have files of their own.

| What was suspected | What we did, and why it is no bug |
|---|---|
| The simulator's excuse for twins hides a loss. | We narrowed the excuse, and added seeds that harm a twin's mirror and then its disk. They found no loss. |
