# `replica remove` reported a refusal, and removed the replica

A model-run test of the operator's tools restarted a replica while the removal of another waited for its clients. The
command exited with the text of a refusal, and the removal completed afterwards.

Each poll of the change checked again that a reachable majority would remain. That check now applies only before the
removal is requested or stored. The command also goes on through a 503 once it knows that the change is in progress,
and its timeout says that the removal may continue.

`TestStoredRemovalIsNotReportedAsRefused` shows it.
