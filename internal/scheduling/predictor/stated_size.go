package predictor

import "strings"

// sizeRole is the part that a word plays in a phrase such as "two thousand words".
type sizeRole uint8

const (
	roleNone sizeRole = iota
	roleNumber
	roleMultiplier
	// roleExactUnit has a nearly fixed size in tokens, such as a word.
	roleExactUnit
	// roleLooseUnit has a widely varying size, such as a paragraph.
	roleLooseUnit
	// roleConnector may stand between a number and its unit.
	roleConnector
	// roleReference marks a size that describes the input, as in "this 3,000-word essay".
	roleReference
	// roleHow and roleAmount form a question such as "How many", whose sizes are data for a calculation.
	roleHow
	roleAmount
)

type sizeTerm struct {
	role sizeRole
	// value is a number, a factor, or a unit's size in tokens.
	value float32
}

// sizeTerms maps a token's hash to its meaning. It is read-only after initialization.
var sizeTerms = buildSizeTerms()

func buildSizeTerms() map[uint32]sizeTerm {
	terms := map[uint32]sizeTerm{}
	addTerms := func(role sizeRole, value float32, words string) {
		for word := range strings.FieldsSeq(words) {
			terms[(&tokenizer{text: word}).readToken().hash] = sizeTerm{role, value}
		}
	}
	for index, words := range []string{
		"one single 一", "two dos deux zwei 二 两", "three tres trois drei 三", "four cuatro quatre vier 四",
		"five cinco cinq fünf 五", "six 六", "seven 七", "eight 八", "nine 九", "ten diez dix zehn",
	} {
		addTerms(roleNumber, float32(index+1), words)
	}
	for index, word := range strings.Fields("twenty thirty forty fifty sixty seventy eighty ninety") {
		addTerms(roleNumber, float32(20+10*index), word)
	}
	addTerms(roleNumber, 12, "twelve")
	addTerms(roleNumber, 15, "fifteen")
	addTerms(roleMultiplier, 10, "十")
	addTerms(roleMultiplier, 100, "hundred 百")
	addTerms(roleMultiplier, 1000, "k thousand mil mille tausend тысяч тысячи 千 천")
	addTerms(roleMultiplier, 10000, "万 萬 만")
	addTerms(roleExactUnit, 1.5, "word words")
	addTerms(roleExactUnit, 1.8, "palabras palavras mots parole wörter wörtern worte worten woorden ord słów kelime kelimelik kata từ")
	addTerms(roleExactUnit, 2.5, "слов слова слів كلمة शब्द शब्दों 단")
	addTerms(roleExactUnit, 1, "tokens 词 詞 語")
	addTerms(roleExactUnit, 0.75, "字 자")
	addTerms(roleLooseUnit, 0.25, "characters chars caracteres caractères caratteri zeichen символов знаков")
	addTerms(roleLooseUnit, 12, "line lines")
	addTerms(roleLooseUnit, 30, "sentence sentences frases oraciones sätze sätzen предложений 句")
	addTerms(roleLooseUnit, 120, "paragraph paragraphs párrafos parágrafos paragraphes absätze absätzen абзаца абзацев") //nolint:misspell // French.
	addTerms(roleExactUnit, 600, "page pages páginas pagine seiten страниц страницы 页 頁")
	addTerms(roleConnector, 0, "- ‑ – + english 个 個 多 余 文 汉 单")
	addTerms(roleReference, 0, "this these following attached given provided my our read reads typed wrote written este esta ce cet cette diesen dieser")
	addTerms(roleHow, 0, "how")
	addTerms(roleAmount, 0, "many much long")
	return terms
}

// sizeParser finds the largest reply size that a prompt asks for.
type sizeParser struct {
	// The number being read is total + pending: after "two thousand five", 2000 + 5.
	total, pending float32
	describesInput bool
	// isClauseStart is true after punctuation, and isQuestionStart after a "how" that opens a clause.
	isClauseStart, isQuestionStart bool
	// exactTokenCount and looseTokenCount are the largest sizes stated in each kind of unit, or 0.
	exactTokenCount, looseTokenCount float32
}

func (p *sizeParser) consumeToken(current token) {
	term := sizeTerms[current.hash]
	if p.isQuestionStart && term.role == roleAmount {
		p.exactTokenCount, p.looseTokenCount = 0, max(p.looseTokenCount, p.exactTokenCount)
	}
	p.isClauseStart, p.isQuestionStart = current.kind == tokenSymbol, p.isClauseStart && term.role == roleHow
	if current.kind == tokenNumber {
		p.total, p.pending = 0, current.number
		return
	}
	tokenCount := (p.total + p.pending) * term.value
	switch {
	case term.role == roleConnector:
		return
	case term.role == roleNumber:
		p.pending += term.value
		return
	case term.role == roleMultiplier:
		p.total, p.pending = p.total+max(p.pending, 1)*term.value, 0
		return
	case p.describesInput || tokenCount > maxTokenCount: // "A 300-page book" is a subject, not a request.
	case term.role == roleExactUnit:
		p.exactTokenCount = max(p.exactTokenCount, tokenCount)
	case term.role == roleLooseUnit:
		p.looseTokenCount = max(p.looseTokenCount, tokenCount)
	}
	p.total, p.pending, p.describesInput = 0, 0, term.role == roleReference
}
