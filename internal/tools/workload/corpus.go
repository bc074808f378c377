package workload

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
)

// Corpus holds prompts grouped by the reply length that they usually get. It is immutable.
type Corpus struct{ short, medium, long []string }

// LoadCorpus reads a plain or gzip JSON Lines file with the fields prompt and output_tokens.
func LoadCorpus(path string) (*Corpus, error) {
	content, err := readTextFile(path)
	if err != nil {
		return nil, fmt.Errorf("read prompts %s: %w", path, err)
	}
	var corpus Corpus
	for lineIndex, line := range bytes.Split(content, []byte("\n")) {
		if len(bytes.TrimSpace(line)) == 0 {
			continue
		}
		if err := corpus.addRow(line); err != nil {
			return nil, fmt.Errorf("parse prompts %s: line %d: %w", path, lineIndex+1, err)
		}
	}
	if len(corpus.short) == 0 || len(corpus.long) == 0 {
		return nil, fmt.Errorf("prompts %s: %d rows with output_tokens up to %d and %d above %d, expected at least 1 of each",
			path, len(corpus.short), maxShortTokenCount, len(corpus.long), maxMediumTokenCount)
	}
	if len(corpus.medium) == 0 {
		corpus.medium = corpus.short
	}
	return &corpus, nil
}

func (corpus *Corpus) addRow(line []byte) error {
	var row struct {
		Prompt string `json:"prompt"`
		// Data frame libraries write a column of integers as 40.0 once one value is missing.
		OutputTokenCount *float64 `json:"output_tokens"`
	}
	if err := json.Unmarshal(line, &row); err != nil {
		return err
	}
	switch {
	case row.Prompt == "" || row.OutputTokenCount == nil:
		return fmt.Errorf("expected the fields %q and %q", "prompt", "output_tokens")
	case *row.OutputTokenCount != math.Trunc(*row.OutputTokenCount):
		return fmt.Errorf("output_tokens=%g, expected an integer", *row.OutputTokenCount)
	case *row.OutputTokenCount <= maxShortTokenCount:
		corpus.short = append(corpus.short, row.Prompt)
	case *row.OutputTokenCount <= maxMediumTokenCount:
		corpus.medium = append(corpus.medium, row.Prompt)
	default:
		corpus.long = append(corpus.long, row.Prompt)
	}
	return nil
}

var (
	shortTemplates = []string{
		"What is meant by %s?", "Define %s in one sentence.", "Give me three keywords for %s.", "Suggest a title for a note on %s.",
		"Translate into French: %s.", "Is %s worth worrying about? Answer briefly.", "Name one risk of %s.", "Fix the grammar: we was discussing %s.",
	}
	mediumTemplates = []string{
		"Explain %s step by step, with an example.", "Compare two approaches to %s and list their pros and cons.",
		"Draft an email of a few paragraphs that introduces %s.", "How would you plan a project on %s? Describe the main stages.",
	}
	longTemplates = []string{
		"Write a comprehensive 4,000-word report on %s, with an executive summary, detailed analysis and recommendations.",
		"Write an in-depth research article of at least 5000 words about %s. Cover its history, the current state and open problems.",
		"Produce a complete, detailed white paper on %s in ten chapters, no shorter than 3,500 words.",
		"Write a long story of about 4500 words in which %s changes the life of a town.",
	}
	subjects = []string{
		"demand forecasting", "battery recycling", "database replication", "soil erosion", "staff retention", "price inflation",
		"wind power", "supply chain risk", "language teaching", "flood insurance", "public transport", "data privacy",
	}
	settings = []string{
		"small businesses", "coastal cities", "hospitals", "northern Europe", "online retail", "primary schools", "the next decade", "rural areas",
	}
	contextSentences = []string{
		"I am preparing for a meeting with our finance team next week.", "My colleague raised this yesterday and I was not sure what to say.",
		"We are a company of about two hundred people in three offices.", "Assume that the reader has no technical background.",
		"The last supplier we used was late twice and over budget.", "I have read the introductory material already.",
		"Please use plain language and avoid abbreviations.", "This is for an internal wiki that new employees read.",
	}
)

// GenerateCorpus returns synthetic prompts, for runs without a prompt file.
func GenerateCorpus(seed uint64) *Corpus {
	random := rand.New(rand.NewPCG(seed, 2))
	generatePrompts := func(templates []string) []string {
		prompts := make([]string, 512)
		for index := range prompts {
			var sentences []string
			for _, sentenceIndex := range random.Perm(len(contextSentences))[:random.IntN(6)] {
				sentences = append(sentences, contextSentences[sentenceIndex])
			}
			topic := drawElement(random, subjects) + " in " + drawElement(random, settings)
			prompts[index] = strings.Join(append(sentences, fmt.Sprintf(drawElement(random, templates), topic)), " ")
		}
		return prompts
	}
	return &Corpus{short: generatePrompts(shortTemplates), medium: generatePrompts(mediumTemplates), long: generatePrompts(longTemplates)}
}
