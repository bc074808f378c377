package cellservice

import (
	"testing"
	"time"

	"lengthwise/internal/scheduling/cell"
)

// runWithClosedAttempt calls test when a reply of 1,000 tokens has just been preempted from the only slot.
// moveCell gives the cell another host, and leaves the reply's leader in place.
func runWithClosedAttempt(
	t *testing.T, test func(t *testing.T, session *Session, live *testRequest, paused *SlotReservation, moveCell func()),
) {
	runCluster(t, clusterOptions{serverCount: 1, slotCount: 1}, func(t *testing.T, cluster *testCluster) {
		cellShard := cluster.getCellShard(0)
		session, live := cluster.leaders[(cellShard+1)%cluster.shardCount].session, &testRequest{submitTime: time.Now()}
		reservation, err := session.Reserve(t.Context(), live.buildJob(), live)
		if err != nil {
			t.Fatal(err)
		}
		<-reservation.Grants()
		live.tokenCount.Store(1000)
		reservation.EndAttempt(cell.EndDisconnected)
		test(t, session, live, reservation, func() { cluster.transferLeadership(cellShard, (cellShard+2)%cluster.shardCount) })
	})
}

func TestNewCellAwaitsReleaseOfClosedSlot(t *testing.T) {
	runWithClosedAttempt(t, func(t *testing.T, session *Session, _ *testRequest, paused *SlotReservation, moveCell func()) {
		paused.Release(cell.EndUnused)
		closeTime, arrival := time.Now(), &testRequest{submitTime: time.Now()}
		moveCell()
		if _, err := session.Reserve(t.Context(), arrival.buildJob(), arrival); err != nil {
			t.Fatal(err)
		}
		expectRange(t, "time until the next grant", 60*time.Millisecond, 200*time.Millisecond, time.Since(closeTime))
	})
}

func TestNewCellProtectsResumptionWithoutToken(t *testing.T) {
	runWithClosedAttempt(t, func(t *testing.T, session *Session, live *testRequest, paused *SlotReservation, moveCell func()) {
		<-paused.Grants()
		moveCell()
		arrival := &testRequest{submitTime: time.Now()}
		session.Enqueue(arrival.buildJob(), arrival)
		time.Sleep(time.Second)
		expectEqual(t, "preempted", false, live.isPreemptRequested.Load())
	})
}

// The lagging session has reported its attempts only to the first cell, so their slots look free to the second.
func TestMovedServerAwaitsLaggingSession(t *testing.T) {
	const serverCount, grownCount, slotCount = 12, 18, 2
	runCluster(t, clusterOptions{serverCount: serverCount, slotCount: slotCount, serversPerCell: serverCount}, func(t *testing.T, cluster *testCluster) {
		laggingShard := cluster.getCellShard(2)
		for range serverCount * slotCount {
			cluster.submitRequest(laggingShard, &testRequest{length: 200})
		}
		time.Sleep(100 * time.Millisecond)
		next := cluster.buildCatalog(grownCount, slotCount)
		for index := range 2 {
			cluster.replicas[cluster.getCellShard(index)].service.SetCatalog(next)
		}
		time.Sleep(100 * time.Millisecond)
		for range 2 * serverCount * slotCount {
			cluster.submitRequest(cluster.getCellShard(1), &testRequest{length: 40})
		}
		time.Sleep(300 * time.Millisecond)
		expectEqual(t, "free slots while a session lags", 0, cluster.sumSlots().Free)
		cluster.applyCatalog(next)
		cluster.serverCount = grownCount
		cluster.expectQuiescence()
		cluster.expectNoOverflow()
	})
}

// A session with the later catalog reports its attempts on a moved server to the new cell, so their slots look free to
// the lagging one, whose own session would accept the grants.
func TestLaggingCellGrantsNoMovedServer(t *testing.T) {
	const serverCount, grownCount, slotCount = 12, 18, 2
	runCluster(t, clusterOptions{serverCount: serverCount, slotCount: slotCount, serversPerCell: serverCount}, func(t *testing.T, cluster *testCluster) {
		for range serverCount * slotCount {
			cluster.submitRequest(cluster.getCellShard(1), &testRequest{length: 200})
		}
		time.Sleep(100 * time.Millisecond)
		next := cluster.buildCatalog(grownCount, slotCount)
		for _, index := range []int{1, 2} {
			cluster.replicas[cluster.getCellShard(index)].service.SetCatalog(next)
		}
		time.Sleep(100 * time.Millisecond)
		for range serverCount * slotCount {
			cluster.submitRequest(cluster.getCellShard(0), &testRequest{length: 40})
		}
		time.Sleep(300 * time.Millisecond)
		cluster.expectNoOverflow()
		cluster.applyCatalog(next)
		cluster.serverCount = grownCount
		cluster.expectQuiescence()
		cluster.expectNoOverflow()
	})
}
