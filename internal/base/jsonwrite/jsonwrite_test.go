package jsonwrite

import "testing"

func FuzzQuoteCompactEqualsEncoder(f *testing.F) {
	for _, text := range []string{"", `{"a":"<b>\"\\\n"}`, "é—語\x7f", "a\"\u2028", "\u2029", "\"\n", "\"\xff\xe2"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if expected, actual := string(EncodeCompact(text)), QuoteCompact(text); actual != expected {
			t.Errorf("expected %s, actual %s", expected, actual)
		}
	})
}
