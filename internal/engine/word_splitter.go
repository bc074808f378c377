package engine

import "unicode"

// wordSplitter allows a cut only at the end of a word, for a stream whose chunks may end inside tokens. Tokenizers
// split text there before they merge characters.
type wordSplitter struct {
	// endsInWord is set after a letter or a digit.
	endsInWord bool
}

// addEvent adds event to buffer, divided at its last end of a word.
func (splitter *wordSplitter) addEvent(buffer *outputBuffer, event outputEvent) {
	wordEnd := -1
	for index, character := range string(event.text) {
		isSeparator := unicode.IsSpace(character) || unicode.IsPunct(character) && character != '\''
		if splitter.endsInWord && isSeparator {
			wordEnd = index
		}
		splitter.endsInWord = unicode.IsLetter(character) || unicode.IsDigit(character)
	}
	if wordEnd == 0 && buffer.measurePartialStop() == 0 {
		buffer.releaseAll()
	} else if wordEnd > 0 {
		head := event
		head.Data, head.text, head.tokenCount = event.text[:wordEnd], event.text[:wordEnd], 0
		if buffer.addEvent(head); buffer.matchedStop != nil {
			return
		}
		event.Data, event.text = event.text[wordEnd:], event.text[wordEnd:]
	}
	event.mayEndInsideToken = true
	buffer.addEvent(event)
}
