package batch

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"io"
	"slices"
	"unique"

	"github.com/tidwall/gjson"

	"lengthwise/internal/openai"
	"lengthwise/internal/request"
)

// maxErrorCount bounds Plan.Errors.
const maxErrorCount = 20

// Plan is the result of reading an input file once. It takes 16 bytes for each line.
type Plan struct {
	Encoding Encoding
	// Lines lists the lines in the order in which they should run, including those with errors.
	Lines  []Line
	Model  string
	Errors []InputError
}

// PlanOptions describes how to read an input file.
type PlanOptions struct {
	Endpoint string
	// IsValidated makes BuildPlan go on after any number of errors. The configuration can change after a validation.
	IsValidated bool
	// BuildSpec parses the body of a line.
	BuildSpec func(body []byte) (*request.Spec, error)
}

type plannedLine struct {
	Line
	pool         string
	prefixHashes []uint64
}

type planner struct {
	options  PlanOptions
	plan     Plan
	lines    []plannedLine
	hasModel bool
	// numbersByID maps the digest of each custom_id to the number of its first line.
	numbersByID map[[sha256.Size]byte]int32
}

// BuildPlan validates an input file, and orders its lines so that those with a common prefix are adjacent. They then
// run while a server has that prefix in its cache. The error is that of input.
func BuildPlan(input io.Reader, options PlanOptions) (*Plan, error) {
	planner := &planner{options: options, numbersByID: map[[sha256.Size]byte]int32{}}
	plan := &planner.plan
	encoding, err := scanLines(input, MaxLineBytes, planner.addLine)
	if failure, isInvalid := errors.AsType[*InputError](err); isInvalid {
		plan.Errors = append(plan.Errors, *failure)
	} else if err != nil {
		return nil, err
	} else if len(planner.lines) == 0 {
		plan.Errors = append(plan.Errors, *newInputError("empty_file", "", "The input file has no request."))
	}
	slices.SortStableFunc(planner.lines, func(left, right plannedLine) int {
		return cmp.Or(cmp.Compare(left.pool, right.pool), slices.Compare(left.prefixHashes, right.prefixHashes))
	})
	lines := make([]Line, len(planner.lines))
	for index, line := range planner.lines {
		lines[index] = line.Line
	}
	return &Plan{Encoding: encoding, Lines: lines, Model: plan.Model, Errors: plan.Errors}, nil
}

func (planner *planner) addLine(line Line, text []byte) bool {
	plan, planned := &planner.plan, plannedLine{Line: line}
	if failure := planner.inspectLine(&planned, text); failure != nil && len(plan.Errors) < maxErrorCount {
		failure.Line = int(line.Number)
		plan.Errors = append(plan.Errors, *failure)
	}
	planner.lines = append(planner.lines, planned)
	return planner.options.IsValidated || len(plan.Errors) < maxErrorCount
}

// inspectLine accepts an invalid body, which becomes the result of that line alone. As in OpenAI's API, an unknown
// model fails the batch, because it is usually wrong in every line.
func (planner *planner) inspectLine(line *plannedLine, text []byte) *InputError {
	call, failure := ParseCall(text, planner.options.Endpoint)
	if failure != nil {
		return failure
	}
	digest := sha256.Sum256([]byte(call.CustomID))
	if number, isUsed := planner.numbersByID[digest]; isUsed {
		return newInputError("duplicate_custom_id", "custom_id", "Line %d has the same 'custom_id'.", number)
	}
	planner.numbersByID[digest] = line.Number
	spec, err := planner.options.BuildSpec(call.Body)
	if apiError, ok := errors.AsType[*openai.Error](err); ok && apiError.Code == "model_not_found" {
		return newInputError(apiError.Code, "body.model", "%s", apiError.Message)
	}
	if err == nil {
		if model := gjson.GetBytes(call.Body, "model").Str; !planner.hasModel {
			planner.plan.Model, planner.hasModel = model, true
		} else if model != planner.plan.Model {
			planner.plan.Model = ""
		}
		// A parser's strings can refer to the whole body.
		line.pool, line.prefixHashes = unique.Make(spec.Model).Value(), spec.PrefixHashes
	}
	return nil
}
