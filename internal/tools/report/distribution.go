package report

import (
	"math"
	"slices"
	"strconv"
	"strings"
)

// Figure is a measured value that may be infinite. JSON holds infinity as the string "inf".
type Figure float64

// IsInfinite reports whether the figure belongs to a refused or failed request.
func (figure Figure) IsInfinite() bool { return math.IsInf(float64(figure), 0) }

// MarshalJSON implements json.Marshaler.
func (figure Figure) MarshalJSON() ([]byte, error) {
	if figure.IsInfinite() {
		return []byte(`"inf"`), nil
	}
	return strconv.AppendFloat(nil, float64(figure), 'f', -1, 32), nil
}

// UnmarshalJSON implements json.Unmarshaler.
func (figure *Figure) UnmarshalJSON(text []byte) error {
	value, err := strconv.ParseFloat(strings.Trim(string(text), `"`), 64)
	*figure = Figure(value)
	return err
}

// Distribution summarizes a set of values. Every field is 0 for an empty set.
type Distribution struct {
	Count int    `json:"count"`
	Mean  Figure `json:"mean"`
	P50   Figure `json:"p50"`
	P90   Figure `json:"p90"`
	P99   Figure `json:"p99"`
	P999  Figure `json:"p999"`
	Max   Figure `json:"max"`
}

// SummarizeValues sorts values in place and returns their distribution.
func SummarizeValues(values []float32) Distribution {
	if len(values) == 0 {
		return Distribution{}
	}
	slices.Sort(values)
	var sum float64
	for _, value := range values {
		sum += float64(value)
	}
	getPermille := func(permille int) Figure { return Figure(values[(len(values)*permille+999)/1000-1]) }
	return Distribution{
		Count: len(values), Mean: Figure(sum / float64(len(values))),
		P50: getPermille(500), P90: getPermille(900), P99: getPermille(990), P999: getPermille(999), Max: getPermille(1000),
	}
}
