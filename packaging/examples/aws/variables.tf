# The stable part of an evac cluster on AWS, and the launch template of its host pool. It has been applied only to the
# emulator moto, so review it before use. docs/deployment.md has the steps that follow it.

terraform {
  required_providers {
    aws = { source = "hashicorp/aws", version = "~> 6.46" }
  }
}

variable "name" {
  description = "The prefix of all names."
  default     = "evac"
}

variable "image_id" {
  description = "An image with cloud-init, the evac package, the AWS CLI and jq, without swap. Its /etc/evac/prepare-host mounts a host's local disks on /var/lib/evac."
  type        = string
}

variable "zones" {
  description = "Three availability zones of the provider's region."
  type        = list(string)
  validation {
    condition     = length(distinct(var.zones)) == 3 && length(var.zones) == 3
    error_message = "zones needs three different availability zones."
  }
}

variable "operator_networks" {
  description = "The prefixes from which SSH and the API may be reached."
  type        = list(string)
}

variable "key_name" {
  description = "The SSH key pair of the controllers and the gateways."
  type        = string
}

variable "network" {
  description = "The /16 of the VPC. It must not overlap the VM network."
  default     = "10.100.0.0/16"
}

variable "controller_type" {
  default = "m6i.xlarge"
}

variable "gateway_type" {
  default = "c6in.2xlarge"
}

variable "nested_virtualization" {
  description = "Gives virtual instance types /dev/kvm. Set it to false for metal types."
  default     = true
}

data "aws_region" "current" {}

data "aws_partition" "current" {}

data "aws_caller_identity" "current" {}

locals {
  zone_indexes = { for index, zone in var.zones : zone => index }
  ec2_arn      = "arn:${data.aws_partition.current.partition}:ec2:${data.aws_region.current.region}:${data.aws_caller_identity.current.account_id}"
}
