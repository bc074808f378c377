package adapter

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/tidwall/gjson"

	"lengthwise/internal/base/jsonwrite"
)

// Tokenize returns the IDs of the tokens of text, on vLLM or SGLang. model must name the served model.
func Tokenize(model, text string, post PostFunc) (tokenIDs []int64, err error) {
	response, err := post(tokenizePath, fmt.Appendf(nil, `{"model":%s,"prompt":%s,"add_special_tokens":false}`,
		jsonwrite.Quote(model), jsonwrite.Quote(text)))
	if err != nil {
		return nil, err
	}
	for _, tokenID := range gjson.GetBytes(response, "tokens").ForEach {
		tokenIDs = append(tokenIDs, tokenID.Int())
	}
	if len(tokenIDs) == 0 {
		return nil, fmt.Errorf("%s returned no tokens for %d bytes of text", tokenizePath, len(text))
	}
	return tokenIDs, nil
}

// buildFrequencyBias returns the logit_bias of a continuation. The engine penalizes only the tokens that it generates,
// and the prefix is now part of its prompt. The penalty is linear in a token's count, so the engine's share and the
// bias add up to the uninterrupted reply's penalty. Past MaxBiasCount, the rarest tokens are left out.
func (adapter *Adapter) buildFrequencyBias(input *Request, post PostFunc) (string, error) {
	generated := input.Prefix
	generated.Encoding = EncodingMarkers // This is the form in which the model has written the reasoning.
	text, _ := generated.encodeContent()
	parameters := gjson.GetManyBytes(input.Spec.Body, "model", "frequency_penalty")
	tokenIDs, err := Tokenize(parameters[0].Str, text, post)
	if err != nil {
		return "", err
	}
	counts := map[int64]int{}
	for _, tokenID := range tokenIDs {
		counts[tokenID]++
	}
	tokenIDs = slices.SortedFunc(maps.Keys(counts), func(left, right int64) int {
		return cmp.Or(cmp.Compare(counts[right], counts[left]), cmp.Compare(left, right))
	})
	bias := []byte{'{'}
	for _, tokenID := range tokenIDs[:min(len(tokenIDs), adapter.MaxBiasCount)] {
		penalty := parameters[1].Num * float64(counts[tokenID])
		bias = fmt.Appendf(jsonwrite.AppendSeparator(bias), `"%d":%g`, tokenID, -penalty)
	}
	return string(bias) + "}", nil
}
