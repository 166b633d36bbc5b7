package apiserver

import evacv1 "evac/api/evac/v1"

// redactResponse removes the user data, which commonly holds passwords and keys, for a caller who is no admin.
func redactResponse(response any) {
	var vms []*evacv1.VM
	switch response := response.(type) {
	case interface{ GetVm() *evacv1.VM }:
		vms = append(vms, response.GetVm())
	case interface{ GetVms() []*evacv1.VM }:
		vms = response.GetVms()
	}
	for _, vm := range vms {
		for _, spec := range [...]*evacv1.VMSpec{vm.GetSpec(), vm.GetActiveSpec()} {
			if spec != nil {
				spec.UserData = ""
			}
		}
	}
}
