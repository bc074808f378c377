package predictor

import (
	"slices"
	"strings"
	"testing"

	"lengthwise/internal/testing/testutil"
)

func extractTextFeatures(prompt string) *textFeatures {
	text := new(textFeatures)
	text.extractFromInput(&Input{Prompt: prompt})
	return text
}

func TestStatedSizes(t *testing.T) {
	for prompt, expected := range map[string]float64{
		"Write 3,000 words.":                        4500,
		"A 3000-WORD essay":                         4500,
		"about 1.5k words":                          2250,
		"between 800-1000 words":                    1500,
		"2000+ words":                               3000,
		"two thousand five hundred words":           3750,
		"a thousand words":                          1500,
		"twenty-five words":                         37.5,
		"In 2024, 500 words":                        750,
		"Escribe un ensayo de 2.000 palabras":       3600,
		"un texte de 2\u202f000 mots":               3600,
		"Aufsatz mit 1000 WÖRTERN":                  1800,
		"эссе на 1 000 слов":                        2500,
		"写一篇三千字的论文":                                 2250,
		"不少于1.2万字":                                  9000,
		"２０００文字で書いて":                                1500,
		"2000자 분량":                                  1500,
		"Summarize this 3,000-word article.":        0,
		"Ann must write 900 words. How many a day?": 0,
		"Write 1000 words on how much rain falls.":  1500,
		"I typed 3000 words.":                       0,
		"Write a 10-page report.":                   6000,
		"Cut my 900 word essay to 100 words":        150,
		"List 3000 cities. Use your own words.":     0,
	} {
		testutil.ExpectInRange(t, prompt, expected-0.5, expected+0.5, float64(extractTextFeatures(prompt).statedTokenCount))
	}
}

func TestNGramsIgnoreCaseAndTypography(t *testing.T) {
	const prompt = usualPrompt + ` It's "urgent".`
	replacer := strings.NewReplacer("\n", "\r\n", " ", "\u00a0", "'", "’", `"`, "”")
	expected := extractTextFeatures(prompt).getNGrams()
	variant := "\ufeff\r\n\r\n" + strings.ToUpper(replacer.Replace(prompt)) + "\r\n"
	if actual := extractTextFeatures(variant).getNGrams(); !slices.Equal(expected, actual) {
		t.Errorf("expected %v, actual %v", expected, actual)
	}
}
