# Hospitals' names

**The problem.** A hospital was `hospital-N`, where N was its place in the job's list of studies. A hospital
that enrols once and takes part in some jobs only cannot be known by a place in a list: when one hospital is
left out, all after it would change their names, and so need new certificates.

## Where the role comes from

A node's rights follow from the name in its certificate, and the role used to be the name's first word.

| option | for | against |
|---|---|---|
| a prefix on every name: `hospital-st-marys` | the least change | the prefix is noise in every path, step ID and table |
| numbers inside, and names for display only | the protocol stays as it is | every hospital has two names, and an audit must trust the table between them |
| **any valid name that is no other role's** | one name everywhere | "hospital" must not become the default role of any text |

We chose the third. `config/names.py` says what a valid name is. `role_of` gives no role to a text that is no
node's name, and a trunk server then lets that caller ask nothing. The log ignores an `Admit` with such a name.

## Order

A table has an order, and two copies of a job file may differ in it. So `Job.founding` sorts the names, with
numbers by their value, and everything reads that. A table of hospital-0, hospital-1 and so on has the same
identity as the list, and the list has the identity that it had before.

Only the shares of a MedMNIST file depend on a hospital's place. A later hospital takes its share by the
`admitted` of its kit, while a replay goes by the order of the log. The rule of the next number used to keep
those two the same. We could have drawn each later share from its name alone, which needs no rule. But two
hospitals would then have studies in common, and existing jobs would train other weights. So for such jobs,
and no others, `admit` checks that the two orders agree. A MedMNIST share can still move when another
hospital is left out of the job. Synthetic training studies follow from the name, and do not.

## What longer names and free names broke

- A server took at most 4,096 bytes in a hospital's message. A `Join` that closes 64 steps repeats the name 65
  times, and with a name of 32 characters the largest that the types allow has 4,613 bytes. The limit is now 5,120
  bytes, and a test holds the two together.
- `evaluate` writes `NAME.csv` beside `alliance.csv`, and `run` writes `NAME.log` beside `relays.log`. Those words are reserved.
- The report's picture placed each hospital by the number in its name. It now labels the axis with the names.

## What was checked

- A run of three listed hospitals on a MedMNIST file, trained by commit 52ac581, replays to identical weights at every
  party once the protocol's number is set back. `baseline --pooled --json` prints the same bytes under both commits,
  for that job and for a synthetic job of 12 hospitals.
- The simulation's seeds 0 to 205 keep every promise with named hospitals. `tests/simulation/test_own_names.py` runs the first six.
