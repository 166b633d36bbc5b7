package membership

import "slices"

// updateKeys copies the authority's gossip keys to memberlist, whose only errors are for a key of
// another size and for the removal of the primary key.
func (g *Gossip) updateKeys() {
	keys := g.config.Authority.GetKeyring("gossip").GetKeys()
	for _, key := range keys {
		_ = g.keyring.AddKey(key[:])
	}
	_ = g.keyring.UseKey(keys[0][:])
	// RemoveKey shifts the later keys in a slice that receivers are reading, so the last goes first.
	for _, installed := range slices.Backward(slices.Clone(g.keyring.GetKeys())) {
		if !slices.Contains(keys, [32]byte(installed)) {
			_ = g.keyring.RemoveKey(installed)
		}
	}
}
