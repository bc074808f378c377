//go:build faults && linux

package faults

import (
	"time"

	"lengthwise/internal/tools/devcluster"
)

// The faults in this file begin while the cluster still recovers from the previous step.

func (h *harness) sleepUpTo(limit time.Duration) {
	time.Sleep(time.Duration(h.random.Int64N(int64(limit))))
}

// repeatFault injects and repairs a fault of a random minority several times, without waiting for recovery.
func repeatFault(action gatewayAction, maxStepDuration time.Duration) injectFunc {
	return func(h *harness) repairFunc {
		inject := targetGateways((*harness).selectMinority, action)
		for deadline := time.Now().Add(*faultDuration); time.Now().Before(deadline); {
			repair := inject(h)
			h.sleepUpTo(maxStepDuration)
			repair()
			h.sleepUpTo(maxStepDuration / 2)
		}
		return inject(h)
	}
}

// interruptCatchUp wipes the targets, and kills them and one source of their snapshots while they catch up.
func (h *harness) interruptCatchUp(targets gatewaySet) repairFunc {
	damageData((*harness).wipeData)(h, targets)()
	h.sleepUpTo(500 * time.Millisecond)
	h.killGateways(targets)()
	h.sleepUpTo(500 * time.Millisecond)
	return h.killGateways(selectRandom(h.random, h.selectOthers(targets), 1))
}

// damageDataInOutage kills every replica, so the targets return with damaged data to a cluster without leaders.
func damageDataInOutage(damage func(*harness, *devcluster.Gateway)) gatewayAction {
	return func(h *harness, targets gatewaySet) repairFunc {
		repair := h.cutPower(h.selectAll())
		damageData(damage)(h, targets)
		return repair
	}
}
