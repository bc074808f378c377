# A stable number of servers

Runs with processes are single ones on a busy shared machine, against simulated servers.

## The problem

People buy by "Add N servers". After the `burst` workload on 8 servers, whose steady load needs exactly 8, the figure was
10 to 16 in 84 readings over three minutes, and 20 headlines asked for servers. It was the predicted work of the last
10 s or minute, whichever was more, kept between the busy slots and the live requests.

- Reports are 5% of the arrivals and 73% of the work. At 8 servers, the work of 10 s has a standard deviation of about
  36%, that of a minute 15%, and that of 10 minutes 5%. The larger of two such figures is also biased.
- A backlog keeps every slot busy for minutes, so the lower bound alone asked for a quarter more servers.

## Options

| Option | Result |
| --- | --- |
| A mean over 10 minutes | By calculation, the burst adds 30% for 10 minutes, and a real overload shows in full only after 10. |
| The median of the periods | By calculation 14% too high after a burst, which shifts the ranks in a skewed distribution. |
| Hysteresis on the displayed figure | Not tried: it is state, so two replicas would show different figures. |
| Remove bursts, and average back to the last lasting change (chosen) | Below. |

Both are found by one t test over the ranges of 60 periods of 10 s. With processes, the same three minutes gave 8 servers
in 84 of 84 readings, and in 84 of 85 with another seed. No headline asked for servers. `load_level_test.go` has the rest:

| Drawn arrivals | Servers needed |
| --- | --- |
| 8 servers, during and after a burst, 100 seeds | 0 or 1 to add in 96% of the readings, 3 or more in 0.2% |
| 800 servers, steady or with a burst | 783 to 796 |
| 800 servers, from 110 s after reports rise to 15% | 1,901 to 1,951 |
| 800 servers, a burst every 3 minutes (mean: 1,550) | 1,489 to 1,695 |

The 4% are mostly runs whose few minutes of arrivals really were that high. The price is that a lasting rise counts only
after 100 s, because until then nothing tells it from a burst. The status gives that figure separately.

## What the history needs

- **It survives a replica.** Only a shard's leader counted an acceptance, so a crash removed a third of the load for as
  long as the mean reaches. Every replica now counts every acceptance of its partition, at one mean of a prediction for
  each acceptance and result, and the fullest copy of a period wins. Refusals are still summed.
- **It does not trust the predictor.** The busy slots had bounded a wrong prediction. Now a request corrects the period
  of its arrival as it grows and when it ends. An earlier correction by the finished requests had failed, because long
  replies finish late. Here a running one counts with its expected length, given the tokens so far.
- **Periods are on the wall clock**, so all replicas give the same figure, and it changes every 10 s.
- Slots that were being released had lowered the slots per server, and the time per token covered one second. Both moved
  the figure with every reading.

## Wrong guesses

- A t test on the loads themselves needs about 50 s to find a sixtyfold burst after 30 s of history, because the burst's
  partial period dominates the variance. It takes square roots now.
- "A rise from a tenth or less counts at once" made every large burst the sustained load. Only a pool below one busy slot
  counts as idle.
- A running reply first counted with 1.5 times its tokens so far. Under `mispredict`, whose load needs about 13 servers,
  the figure stayed at 8 or 9, and the headline promised that the backlog would drain. With the predictor's conditional
  mean, two runs gave 11 to 14 from two minutes after the change.
