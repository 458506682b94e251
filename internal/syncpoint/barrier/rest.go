package barrier

// Rest keeps the barrier from naming targets, until it is given Rested.
func (b *Barrier) Rest() { b.resting = true }

// Rested is the event that ends a rest.
type Rested struct{}

func (Rested) event() {}
