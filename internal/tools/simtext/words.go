package simtext

import "strings"

const (
	groupCount   = 64
	variantCount = 4

	formCapitalized = 1
	formPeriod      = 2
	formCount       = 4
)

// vocabulary is sorted, and a group consists of every 64th word, so the words
// of a group have distinct initial letters. Verifier depends on that.
const vocabulary = `
able acorn after air amber anchor apple arch arrow autumn badge baker bank barley basket beach bell berry
birch bird blue boat book branch bread breeze brick bridge bright brook cabin calm candle canyon carry cedar
chalk cherry city clay clear cliff clock cloud coast copper coral corner crane creek daily dance dawn deep
delta desert door dream drift drum dune dusk eagle early earth east echo edge elm ember engine even fable
falcon farm feather fern field finch find flame flint flower forest fox fresh frost garden gather gentle giant
glass glow gold grain grape grass green grove harbor hazel heron high hill hollow home honey horse hour ice
idea ink inlet iron island ivory ivy jade jar jewel join jolly keen kettle key kind kite ladder lake lamp lark
late leaf lemon letter light lily linen little long maple marble market meadow mellow mill mint mist moon moss
music narrow near nest new night noble north note oak ocean olive open orange orbit otter over owl paper path
peach pearl pebble pepper pine plain planet plum pond quartz quick quiet quill rain raven read reed ridge
river road robin rock rose round sail salt sand sea seed shade shell shore silver sky slate slow snow soft
song south spring star stone storm summer sun swift table tall tea thyme tide timber tower town trail tree
tulip under union upper urban valley velvet view village violet voice walk warm water wave west wheat wide
willow wind window winter wood wren yard year yellow young zebra`

// tokenTable holds every form of every word, each with a leading space.
var tokenTable = buildTokenTable()

func buildTokenTable() (table [groupCount * variantCount][formCount]string) {
	for index, word := range strings.Fields(vocabulary) {
		capitalized := strings.ToUpper(word[:1]) + word[1:]
		table[index] = [formCount]string{" " + word, " " + capitalized, " " + word + ".", " " + capitalized + "."}
	}
	return table
}
