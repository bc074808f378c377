package training

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"lengthwise/internal/scheduling/predictor"
)

const intervalCount = predictor.ThresholdCount

type hazardVector [intervalCount]float64

// calibrationMethod maps the predictor's hazards to calibrated ones. The reply survived the intervals
// from start to end, except that it ended in the last one if hasEnded.
type calibrationMethod interface {
	calibrate(raw hazardVector) hazardVector
	observe(raw hazardVector, start, end int, hasEnded bool)
}

func convertToHazards(distribution predictor.Distribution) (hazards hazardVector) {
	previous := 1.0
	for index, survival := range distribution {
		hazards[index], previous = min(max(1-float64(survival)/previous, 1e-6), 0.98), max(float64(survival), 1e-38)
	}
	return hazards
}

func convertToSurvival(hazards hazardVector) (distribution predictor.Distribution) {
	survival := 1.0
	for index, hazard := range hazards {
		survival *= 1 - min(hazard, 0.98)
		distribution[index] = float32(survival)
	}
	return distribution
}

func computeLogit(p float64) float64   { return math.Log(p / (1 - p)) }
func computeSigmoid(z float64) float64 { return 1 / (1 + math.Exp(-z)) }
func getLabel(index, end int, hasEnded bool) float64 {
	if hasEnded && index == end-1 {
		return 1
	}
	return 0
}

type identityMethod struct{}

func (identityMethod) calibrate(raw hazardVector) hazardVector { return raw }
func (identityMethod) observe(hazardVector, int, int, bool)    {}

// lifeTableMethod keeps decayed counts per class of predicted median, with the prediction as a prior.
type lifeTableMethod struct {
	window         float64
	reached, ended [intervalCount + 1]hazardVector
}

func getClass(raw hazardVector) int {
	class, _ := slices.BinarySearch(predictor.Thresholds[:], int(convertToSurvival(raw).ComputeMedian()))
	return class / 2
}

func (m *lifeTableMethod) calibrate(raw hazardVector) hazardVector {
	class := getClass(raw)
	for index := range raw {
		raw[index] = (8*raw[index] + m.ended[class][index]) / (8 + m.reached[class][index])
	}
	return raw
}

func (m *lifeTableMethod) observe(raw hazardVector, start, end int, hasEnded bool) {
	class := getClass(raw)
	for index := start; index < end; index++ {
		m.reached[class][index] = m.reached[class][index]*(1-1/m.window) + 1
		m.ended[class][index] = m.ended[class][index]*(1-1/m.window) + getLabel(index, end, hasEnded)
	}
}

// mixtureMethod mixes the prediction with the recent marginal hazard, by fixed-share Bayesian weights.
type mixtureMethod struct{ reached, ended, weight hazardVector }

func (m *mixtureMethod) calibrate(raw hazardVector) hazardVector {
	for index := range raw {
		raw[index] += m.weight[index] * ((m.ended[index]+0.2)/(m.reached[index]+1) - raw[index])
	}
	return raw
}

func (m *mixtureMethod) observe(raw hazardVector, start, end int, hasEnded bool) {
	for index := start; index < end; index++ {
		label, marginal := getLabel(index, end, hasEnded), (m.ended[index]+0.2)/(m.reached[index]+1)
		own, other := (1-m.weight[index])*math.Abs(1-label-raw[index]), m.weight[index]*math.Abs(1-label-marginal)
		m.weight[index] = 0.001 + 0.998*other/(own+other)
		m.reached[index], m.ended[index] = m.reached[index]*0.995+1, m.ended[index]*0.995+label
	}
}

// gradientMethod is Platt scaling per interval by stochastic gradient descent.
type gradientMethod struct {
	rate        float64
	bias, slope hazardVector
}

func (m *gradientMethod) calibrate(raw hazardVector) hazardVector {
	for index := range raw {
		raw[index] = computeSigmoid(m.bias[index] + (1+m.slope[index])*computeLogit(raw[index]))
	}
	return raw
}

func (m *gradientMethod) observe(raw hazardVector, start, end int, hasEnded bool) {
	calibrated := m.calibrate(raw)
	for index := start; index < end; index++ {
		residual := getLabel(index, end, hasEnded) - calibrated[index]
		m.bias[index] += m.rate * residual
		m.slope[index] += m.rate / 10 * residual * computeLogit(raw[index])
	}
}

// kalmanMethod is Platt scaling per interval by an extended Kalman filter whose state reverts to its prior.
type kalmanMethod struct {
	biasVariance, slopeVariance, window float64
	// The covariance is stored as its difference from the prior.
	bias, slope, p00, p01, p11 hazardVector
}

func (m *kalmanMethod) calibrate(raw hazardVector) hazardVector {
	for index := range raw {
		z := computeLogit(raw[index])
		raw[index] = computeSigmoid(z + m.bias[index] + m.slope[index]*z)
	}
	return raw
}

func (m *kalmanMethod) observe(raw hazardVector, start, end int, hasEnded bool) {
	for index := start; index < end; index++ {
		decay := 1 - 1/m.window
		m.bias[index], m.slope[index] = m.bias[index]*decay, m.slope[index]*decay
		m.p00[index], m.p01[index], m.p11[index] = m.p00[index]*decay*decay, m.p01[index]*decay*decay, m.p11[index]*decay*decay
		z, label := computeLogit(raw[index]), getLabel(index, end, hasEnded)
		p := computeSigmoid(z + m.bias[index] + m.slope[index]*z)
		k0, k1 := m.biasVariance+m.p00[index]+m.p01[index]*z, m.p01[index]+(m.slopeVariance+m.p11[index])*z
		information := p * (1 - p)
		scale := 1 / (1 + information*(k0+k1*z))
		m.bias[index] += k0 * scale * (label - p)
		m.slope[index] += k1 * scale * (label - p)
		m.p00[index] -= k0 * k0 * information * scale
		m.p01[index] -= k0 * k1 * information * scale
		m.p11[index] -= k1 * k1 * information * scale
	}
}

type scoreTotals struct{ count, logLoss, brier, predicted, observed, lowCount, lowObserved float64 }

// scoreStream scores the rows for which isScored is true. A request arrives every arrivalInterval tokens.
func scoreStream(model *predictor.Model, method calibrationMethod, rows []Row, arrivalInterval int, isScored func(int) bool) (totals scoreTotals) {
	lengthPredictor, _ := predictor.New(predictor.Options{Model: model})
	type event struct{ rowIndex, from, to int }
	events := map[int][]event{}
	findInterval := func(count int) int { index, _ := slices.BinarySearch(predictor.Thresholds[:], count); return index }
	for index, row := range rows {
		for _, due := range events[index] {
			observed := &rows[due.rowIndex]
			hasEnded, end := due.to == observed.TokenCount, findInterval(due.to+1)
			if hasEnded {
				end = findInterval(due.to) + 1
			}
			method.observe(convertToHazards(lengthPredictor.Predict(observed.Input)), findInterval(due.from+1), min(end, intervalCount), hasEnded)
			lengthPredictor.Observe(observed.Input, predictor.Observation{FromTokenCount: due.from, TokenCount: due.to, Finished: hasEnded})
		}
		for from := 0; from < row.TokenCount; {
			to := min(row.TokenCount, predictor.ComputeNextObservationPoint(from))
			events[index+1+to/arrivalInterval] = append(events[index+1+to/arrivalInterval], event{index, from, to})
			from = to
		}
		if !isScored(index) {
			continue
		}
		distribution := convertToSurvival(method.calibrate(convertToHazards(lengthPredictor.Predict(row.Input))))
		interval, previous := min(findInterval(row.TokenCount), intervalCount-1), float32(1)
		if interval > 0 {
			previous = distribution[interval-1]
		}
		probability, label := distribution.ComputeSurvival(200), float64(max(0, cmp.Compare(row.TokenCount, 200)))
		totals.count++
		totals.logLoss -= math.Log(max(float64(previous-distribution[interval]), 1e-9))
		totals.brier += (probability - label) * (probability - label)
		totals.predicted, totals.observed = totals.predicted+probability, totals.observed+label
		if probability < 0.05 {
			totals.lowCount, totals.lowObserved = totals.lowCount+1, totals.lowObserved+label
		}
	}
	return totals
}

// TestCompareCalibrationMethods prints a table. It needs PROMPT_LENGTHS, the training data, and MODEL_DIRECTORY, a cache.
func TestCompareCalibrationMethods(t *testing.T) {
	if os.Getenv("PROMPT_LENGTHS") == "" {
		t.Skip("PROMPT_LENGTHS is not set")
	}
	rows, err := ReadLog(t.Context(), os.Getenv("PROMPT_LENGTHS"))
	if err != nil {
		t.Fatal(err)
	}
	rows = slices.DeleteFunc(rows, func(row Row) bool { return row.IsRequestedLength })
	type split struct {
		name                 string
		model                *predictor.Model
		familiar, unfamiliar []Row
	}
	var splits []split
	for _, name := range []string{
		"gpteacher_instruct", "gpteacher_code", "gpteacher_roleplay", "gsm8k", "oasst", "expertqa", "hellobench", "oasst+expertqa+hellobench+deep",
	} {
		isLeftOut := func(row *Row) bool {
			return slices.ContainsFunc(strings.Split(name, "+"), func(prefix string) bool { return strings.HasPrefix(row.Source, prefix) })
		}
		unfamiliar, _ := partitionRows(rows, isLeftOut)
		familiar, _ := partitionRows(rows, func(row *Row) bool { return !isLeftOut(row) && row.isHeldOut() })
		_, examples := partitionRows(rows, func(row *Row) bool { return isLeftOut(row) || row.isHeldOut() })
		path := filepath.Join(os.Getenv("MODEL_DIRECTORY"), name)
		data, _ := os.ReadFile(path)
		model, err := predictor.ParseModel(data)
		if err != nil {
			if model, err = predictor.Train(t.Context(), predictor.TrainingSet{Examples: examples}, 1); err != nil {
				t.Fatal(err)
			}
			_ = os.WriteFile(path, model.GetBytes(), 0o600)
		}
		splits = append(splits, split{name, model, familiar, unfamiliar})
	}
	methods := map[string]func() calibrationMethod{
		"none":            func() calibrationMethod { return identityMethod{} },
		"life table 1000": func() calibrationMethod { return &lifeTableMethod{window: 1000} },
		"life table 100":  func() calibrationMethod { return &lifeTableMethod{window: 100} },
		"mixture":         func() calibrationMethod { return &mixtureMethod{} },
		"gradient 0.1":    func() calibrationMethod { return &gradientMethod{rate: 0.1} },
		"gradient 0.3":    func() calibrationMethod { return &gradientMethod{rate: 0.3} },
	}
	for _, variances := range [][2]float64{{1, 0}, {1, 0.1}, {0.3, 0.1}, {4, 0.25}} {
		for _, window := range []float64{1000, 3000} {
			methods[fmt.Sprint("kalman ", variances, window)] = func() calibrationMethod {
				return &kalmanMethod{biasVariance: variances[0], slopeVariance: variances[1], window: window}
			}
		}
	}
	var group sync.WaitGroup
	semaphore := make(chan struct{}, 5)
	for name, newMethod := range methods {
		if !strings.HasPrefix(name, os.Getenv("METHOD")) {
			continue
		}
		group.Go(func() {
			semaphore <- struct{}{}
			defer func() { <-semaphore }()
			line := fmt.Sprintf("%-22s", name)
			for _, kind := range []string{"cold", "shift", "verbose", "mixed", "familiar"} {
				var logLoss, brier, bias, worstBias, lowCount, lowObserved float64
				const seedCount = 3
				for index := range seedCount * len(splits) {
					split, random := splits[index/seedCount], rand.New(rand.NewPCG(uint64(index), 1))
					unfamiliar := slices.Clone(split.unfamiliar)
					random.Shuffle(len(unfamiliar), func(i, j int) { unfamiliar[i], unfamiliar[j] = unfamiliar[j], unfamiliar[i] })
					unfamiliar = unfamiliar[:min(400, len(unfamiliar))]
					stream, firstScored := unfamiliar, 100
					switch kind {
					case "shift":
						stream = slices.Concat(split.familiar[:1400], unfamiliar)
						firstScored += 1400
					case "verbose": // The same kind of prompt, answered at ten times the length.
						stream = slices.Clone(split.familiar[100*(index%seedCount):][:1200])
						firstScored += len(stream) - 400
						for position := len(stream) - 400; position < len(stream); position++ {
							stream[position].TokenCount = min(10*stream[position].TokenCount, 30000)
						}
					case "mixed":
						stream, firstScored = nil, 3*100
						for position, row := range unfamiliar {
							stream = append(stream, row, split.familiar[2*position], split.familiar[2*position+1])
						}
					case "familiar":
						stream = split.familiar[:1400]
					}
					totals := scoreStream(split.model, newMethod(), stream, 30, func(index int) bool { return index >= firstScored })
					share := 1 / totals.count / float64(seedCount*len(splits))
					logLoss, brier = logLoss+totals.logLoss*share, brier+totals.brier*share
					bias += math.Abs(totals.predicted-totals.observed) * share
					worstBias = max(worstBias, math.Abs(totals.predicted-totals.observed)/totals.count)
					lowCount, lowObserved = lowCount+totals.lowCount, lowObserved+totals.lowObserved
					if os.Getenv("METHOD") != "" && index%seedCount == 0 {
						fmt.Printf("%s %s %s %+v\n", name, kind, split.name, totals)
					}
				}
				line += fmt.Sprintf(" | %s %.3f %.3f %.3f %.2f %.3f", kind, logLoss, brier, bias, worstBias, lowObserved/lowCount)
			}
			fmt.Println(line)
		})
	}
	group.Wait()
}
