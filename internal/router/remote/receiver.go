package remote

import (
	"encoding/binary"
	"slices"

	"lengthwise/internal/request"
)

// receiver rebuilds the views of one feed. After its start, only the reader of its link uses it.
type receiver struct {
	mirror  *mirror
	session *session
	number  uint64

	summary *request.Summary
	output  request.Output
	// encodedSpec and encodedSummary collect their parts of the next view.
	encodedSpec, encodedSummary []byte
}

// newReceiver continues from view, which may be the zero value.
func newReceiver(target *mirror, source *session, view request.View) *receiver {
	// Clipping makes the first append copy, because an earlier receiver may still be extending the same array.
	return &receiver{mirror: target, session: source, summary: view.Summary, output: slices.Clip(view.Output)}
}

func (receiver *receiver) applyRecord(next record) error {
	switch next.recordType {
	case recordSpec:
		receiver.encodedSpec = append(receiver.encodedSpec, next.payload...)
	case recordSummary:
		receiver.encodedSummary = append(receiver.encodedSummary, next.payload...)
	case recordOutput:
		receiver.output = append(receiver.output, next.payload...)
	case recordRestart:
		receiver.output = nil
	case recordView:
		return receiver.completeView(next.payload)
	case recordFailure:
		var failure Failure
		if err := failure.UnmarshalVT(next.payload); err != nil {
			return err
		}
		receiver.session.removeReceiver(receiver)
		receiver.mirror.handleFailure(receiver, failure.decode())
	default:
		return errMalformed
	}
	return nil
}

func (receiver *receiver) completeView(payload []byte) error {
	if receiver.encodedSummary != nil {
		if err := receiver.decodeSummary(); err != nil {
			return err
		}
	}
	tokenCount, size := binary.Uvarint(payload)
	if size <= 0 || receiver.summary == nil {
		return errMalformed
	}
	receiver.output = append(receiver.output, payload[size:]...)
	view := request.View{Summary: receiver.summary, Output: slices.Clip(receiver.output), TokenCount: int(tokenCount)}
	if receiver.mirror.isLastView(view) {
		receiver.session.removeReceiver(receiver)
	}
	receiver.mirror.publishView(receiver, view)
	return nil
}

func (receiver *receiver) decodeSummary() error {
	summary, spec := &request.Summary{}, receiver.summary.GetSpec()
	if spec == nil {
		spec = &request.Spec{}
		if err := spec.UnmarshalVTUnsafe(receiver.encodedSpec); err != nil {
			return err
		}
	}
	if err := summary.UnmarshalVTUnsafe(receiver.encodedSummary); err != nil {
		return err
	}
	summary.Spec = spec
	receiver.summary, receiver.encodedSpec, receiver.encodedSummary = summary, nil, nil
	return nil
}
