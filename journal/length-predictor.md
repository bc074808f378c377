# The length predictor

## Problem

Admission and the Gittins rank need a calibrated length distribution, in under 20 microseconds and in pure Go. A linear
model on hashed n-grams ranks replies with a Kendall's tau-b of about 0.60; the target was 0.65. The model must also
learn online, where labels are late (a report takes three minutes), cut (`max_tokens`) or missing (refusals).

## Method

The 19,484 rows fall into five folds by a hash of their group. Fold 0 is the held-out split. Designs were compared by
four-fold cross-validation on folds 1 to 4 ("CV"), or by training on folds 2 to 4 and scoring fold 1. A throwaway test
harness overrode the constants of `internal/predictor`. Two seeds differ by 0.0004 in CV and by up to 0.004 on one fold.

Fold 0 was first scored after the hyperparameters were fixed: 0.652 without distillation. Four fixes to stated sizes
followed, described below. None came from fold 0, but it was scored again after each. The final figures are 0.650
without distillation (three seeds) and 0.660 to 0.663 with it (four seeds).

## The network

Each row changes one thing in the design without distillation, before the fixes to stated sizes.

| design | CV tau-b |
| --- | --: |
| 16 rectified units, all features | 0.639 |
| Linear activation (at a lower learning rate) | 0.605 |
| No size and punctuation counts | 0.625 |
| No feature dropout (3 epochs instead of 10) | 0.631 |
| No word pairs | 0.634 |
| Five-letter stems only, no whole words | 0.634 |
| No separate features for opening words and later sentences | 0.636 |
| No stated sizes | 0.638 |

The hidden layer is the largest gain. The likely reason is that "rewrite this" scales with the payload and "classify
this" does not, which a linear model cannot express. Stated sizes barely move the pooled figure, because few rows have
one. They stay because they transfer: left out of training, `hellobench_sized` scores 0.506 and the next source 0.372.

These were tried on the 0.636 design and dropped:

| change | CV tau-b |
| --- | --: |
| 48 hidden units | 0.637 |
| 8 times the hash table | 0.638 |
| That with skip-grams | 0.638 |
| Dropping features seen once | 0.635 |
| Dropout on hidden units | 0.636 |
| Mean of three networks | 0.639 |

On the 0.639 design, max pooling gave 0.639 and a leaky activation 0.634. The guess that capacity was the limit was
wrong: the limit is 12,000 noisy labels.

## Distillation

| model, trained on folds 2 to 4 | fold 1 tau-b |
| --- | --: |
| The network | 0.648 |
| Fine-tuned MiniLM-L6, about 8 ms a prompt on one core | 0.677 |
| The network, pretrained on 81,000 prompts labelled by MiniLM | 0.657 (mean of three seeds) |

The synthetic prompts splice instructions, swap payloads and replace words by their neighbors in MiniLM's vocabulary.
Distillation recovers a third of the gap at no cost per request. With it, 48 units or a table four times as large
gained at most 0.001. It stays an optional step (`train --synthetic`), because it needs PyTorch and tens of minutes, and
plain training takes 3 seconds.

The hazard layer is fitted to out-of-fold scores. The fold networks see no synthetic rows, since the teacher has seen
every training label.

## Online learning

Each reply is predicted, then observed. The figure is the log loss of the length interval; lower is better. "Familiar"
is fold 1. "New source" streams `gpteacher_instruct` into a model trained without it. "New long sources" streams the rest
into a model trained on GPTeacher and GSM8K. `mispredict` is that workload at scale 0.1, from 30 to 120 s after the shift.

| learner | familiar | new source | new long sources | `mispredict` |
| --- | --: | --: | --: | --: |
| None | 1.666 | 2.590 | 6.404 | 3.274 |
| Context weights, rate 0.03 | 1.673 | 1.984 | 2.741 | 1.965 |
| And n-gram weights, rate 0.15 | 1.665 | 1.813 | 2.482 | 1.963 |
| **And updates shared with three intervals on each side** | 1.664 | 1.792 | 2.357 | 1.952 |
| Rates 0.08 and 0.4, not shared | 1.687 | 1.765 | 2.282 | 2.008 |

Higher rates adapt faster and are noisier on steady traffic. Sharing updates gave much of the speed without the noise.
It came from a failing test: each of a report's dozen intervals had to learn the same fact alone.

Observing running replies matters most. In that `mispredict` window 9.6% of replies exceed 1,000 tokens:

| observations | mean predicted share |
| --- | --: |
| None | 6.0% |
| Finished replies only | 5.1% |
| Also at 256, 512, 1,024, ... tokens | 9.9% |

Learning from finished replies alone misses the wave entirely.

## Wrong guesses

Treating every "N pages" or "N words" as a request looked safe. Seven short replies in folds 1 to 4 then had over 90%
probability of exceeding 1,000 tokens, six of them arithmetic about reading or writing. Under overload they would be refused first.
Ignoring sizes after "read" or "wrote" and before a "How many" question leaves two.

A fixed blend of the network's score and the stated size also looked safe. For a 100 KB document followed by "write a
4,000-word report", the blend predicted 956 tokens. The network's term is now at least 100 tokens when a size is stated.
The distilled network also predicted only 2,538 tokens for that request alone. Raising the size's weight from 0.7 to 0.85
cost 0.001 in CV.

Those two changes made training diverge, to a tau-b of 0.126. The network was trained through the blend, and no weights
can fit a reply far shorter than its stated size, so they grew without bound. The tests missed it, because their only
long prompt stated a size. The network now trains on the plain length, and the blend applies only at prediction: that
request gets 4,684 tokens. One test covers the divergence, and another the embedded model's ranking without stated sizes.

## Baselines kept

`scheduler.predictor: constant` returns the training set's overall distribution. `inverted` mirrors the score around 800
tokens, so short prompts look like reports. Neither learns. They exist to show that the scheduler does not depend on
the predictor.
