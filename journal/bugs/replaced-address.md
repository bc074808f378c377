# A replaced replica was dialed at its old address

A model-run test of the operator's tools replaced a lost replica under its old name at a new address. Its peers kept
opening streams to the old one, so snapshots never arrived, and large bodies failed with one further replica down.

The address in the file at a process's start overrode the stored one for the life of the process. Now the address that
the operator gave last applies. An addition at other addresses ends the override, and a reload applies the entries that
the file has gained and forgets those that it has lost. A recovering replica keeps its overrides, because the changes
that it replays may be older than its file.

A model-run test of that fix restarted the peers between the removal and the addition, so that they no longer knew of
the predecessor. Its address then looks like a deliberate second route to the new member. Such an address now stays
only if the added member answers there: see `TestConfiguredAddressOfAddedMemberAppliesOnlyIfItAnswers`. An addition is
also checked for conflicts with the addresses in use, and no longer with stored ones that their members have left.

`TestReplacementAtNewAddressReceivesLargeBodies` and `TestAddressFollowsLatestAdditionOrReload` show it.
