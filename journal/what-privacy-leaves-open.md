# What the privacy promises leave open

We went through the caveats of the privacy page, to find those that a default could close. [One could](bugs/many-jobs-added-up-to-no-protection.md).
These stay, for the reasons given. We weighed the options by reasoning, and built none of them, except where a measurement is linked.

| Caveat | Why it stays |
|---|---|
| A lying server reads one held-out label from each shared score. | Nothing is shared by default, and it takes a server that computes dishonestly. A score against randomised labels would close it. But with 1,000 held-out studies, a prevalence of 2% and ε = 2, we calculate a standard error of 0.2 for its AUROC, so it could choose no epoch. |
| A server can follow the head's weights. | The head learns only from what the server already has. The attack that knows the head reaches [exactly the bound of ε](label-protection.md), and no more. A secret start for the head cost accuracy, and a few known labels undid it. |
| A job can name any column as a finding, or one column by two names. | A person approves each job's findings, or the policy lists them by name. The first job's findings are in the kit that the hospital chooses to start. Identifiers are refused. |
