package fleettest

import (
	"errors"
	"math/rand/v2"
	"strconv"
	"sync"
	"time"
)

const (
	// ChurnPodCount is the number of addresses that RunChurn needs.
	ChurnPodCount = 12
	// stablePodCount pods keep FirstRevision, and as many keep secondRevision once they have it, so every reply can
	// end.
	stablePodCount = 3
	secondRevision = "v2"
	churnDuration  = time.Minute
)

var replyTokenCounts = []int{10, 20, 30, 40, 50, 60, 400}

func drawDuration(random *rand.Rand, limit time.Duration) time.Duration {
	return time.Duration(random.Int64N(int64(limit)))
}

// RunChurn replaces pods at their addresses for a minute under load, after the first third by a second revision. It
// requires that every accepted request gets its whole reply from one revision of Model. If injectFault is not nil, it
// is called again and again on the caller's goroutine, and must return once the cluster has recovered.
func (fleet *Fleet) RunChurn(seed uint64, injectFault func(*rand.Rand)) {
	newRandom := func(stream int) *rand.Rand { return rand.New(rand.NewPCG(seed, uint64(stream))) }
	var (
		actors sync.WaitGroup
		counts map[string]int
	)
	defer actors.Wait()
	deadline := time.Now().Add(churnDuration)
	for index := stablePodCount; index < ChurnPodCount; index++ {
		actors.Go(func() { fleet.replacePodsUntil(deadline, newRandom(index), index) })
	}
	actors.Go(func() { counts = fleet.sendLoadUntil(deadline, newRandom(0)) })
	for random := newRandom(1); injectFault != nil && time.Now().Before(deadline); {
		time.Sleep(2*time.Second + drawDuration(random, 5*time.Second))
		injectFault(random)
	}
	actors.Wait()
	pool := fleet.WaitUntilHealthy()
	fleet.t.Logf("replies by revision, and refusals: %v", counts)
	if min(counts[FirstRevision], counts[secondRevision]) < 50 || counts[""] > 20 || len(pool.Profiles) != 2 {
		fleet.t.Errorf("expected 50 replies and a profile of each revision, and at most 20 refusals, actual %v and %+v",
			counts, pool.Profiles)
	}
	// The connections of a replica that is cut off hold slots, which a cell tests by using them.
	if count := fleet.overfillCount.Load(); count > 0 && injectFault == nil {
		fleet.t.Errorf("generations on a full server: expected 0, actual %d", count)
	}
}

func (fleet *Fleet) replacePodsUntil(deadline time.Time, random *rand.Rand, index int) {
	for time.Sleep(drawDuration(random, 10*time.Second)); time.Now().Before(deadline); {
		revision := FirstRevision
		if time.Until(deadline) < churnDuration*2/3 {
			revision = secondRevision
		}
		if fleet.replacePod(random, index, revision); revision == secondRevision && index < 2*stablePodCount {
			return
		}
		time.Sleep(min(5*time.Second+drawDuration(random, 10*time.Second), time.Until(deadline)))
	}
}

// replacePod ends a pod, with or without notice, and reuses its address. A pod of OtherModel may get it in between.
func (fleet *Fleet) replacePod(random *rand.Rand, index int, revision string) {
	if random.IntN(2) == 0 {
		fleet.SetListed(index, false)
		time.Sleep(drawDuration(random, 2*time.Second))
	}
	if fleet.KillPod(index); random.IntN(2) == 0 { // Otherwise no health check sees the address unused.
		time.Sleep(drawDuration(random, 2*time.Second))
	}
	if random.IntN(3) == 0 {
		other := fleet.StartPod(index, OtherModel, FirstRevision)
		time.Sleep(drawDuration(random, 4*time.Second))
		if fleet.KillPod(index); other.GenerationCount.Load() > 0 {
			fleet.t.Errorf("generations of %s at %s: expected 0, actual %d",
				OtherModel, fleet.FormatURL(index), other.GenerationCount.Load())
		}
	}
	fleet.StartPod(index, Model, revision)
	fleet.SetListed(index, true)
}

// sendLoadUntil returns the number of correct replies of each revision, and under "" that of the refusals.
func (fleet *Fleet) sendLoadUntil(deadline time.Time, random *rand.Rand) map[string]int {
	var (
		calls  sync.WaitGroup
		mutex  sync.Mutex
		counts = map[string]int{}
	)
	for index := 0; time.Now().Before(deadline); index++ {
		tokenCount := replyTokenCounts[random.IntN(len(replyTokenCounts))]
		calls.Go(func() {
			revision, err := fleet.FetchReply(strconv.Itoa(index), tokenCount)
			if err != nil && !errors.Is(err, ErrRefused) {
				fleet.t.Errorf("at %s: %v", time.Now().UTC().Format("04:05.000"), err)
				return
			}
			mutex.Lock()
			defer mutex.Unlock()
			counts[revision]++
		})
		time.Sleep(drawDuration(random, 300*time.Millisecond))
	}
	calls.Wait()
	return counts
}
