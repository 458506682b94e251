package seed

import (
	"testing"
)

func TestOnlyTheBaseAndTheNameChooseASeed(t *testing.T) {
	const name = "lab/check TestEveryScenario/random"
	drawn := from("base 01\nafter aaaa\n", name)
	if from("# a comment\nbase 01\nafter bbbb\n", name) != drawn {
		t.Error("the same base drew another seed")
	}
	if from("base 02\nafter aaaa\n", name) == drawn || from("base 01\nafter aaaa\n", name+"2") == drawn {
		t.Error("another base or another test drew the same seed")
	}
	if kept, _ := Base(); For(name) != from("base "+kept, name) {
		t.Error("the seeds do not follow from base.txt")
	}
}

func TestAGivenSeedMustBeANumber(t *testing.T) {
	t.Setenv(Variable, "3888918338")
	if seed, given, err := Given(); seed != 3888918338 || !given || err != nil {
		t.Errorf("got %d, %v, %v", seed, given, err)
	}
	t.Setenv(Variable, "seven")
	if _, _, err := Given(); err == nil {
		t.Error("a word was taken for a seed")
	}
}
