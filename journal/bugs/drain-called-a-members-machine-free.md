# `drain` said that a ledger member's machine could be turned off

`drain` ended with "Its machine can be turned off", whatever else ran there. The guide advises putting a member beside a
trunk server. With another member already down, an operator who obeyed stopped the training.

The command now looks for members and other servers on that machine, by host and by the address to which a name leads. It
calls the machine free only if it found none and could look every member up. `retire` says that a member on the lost
machine must be replaced. `tests/alliance/test_zone_layouts.py` has the cases.
