package checksum

import "testing"

func TestAProcessorWithoutAVX2GivesTheSameSums(t *testing.T) {
	defer func(had bool) { hasAVX2 = had }(hasAVX2)
	hasAVX2 = false
	TestTheVectorsOfTheReferencePage(t)
	TestChangesThatOmitValuesGiveTheSumsOfTheRows(t)
}
